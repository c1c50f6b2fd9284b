# How elastic workers find and reach their coordinators

A static run has one address, which rank 0 publishes once. An elastic launch has a leader and standbys on machines that can all die,
workers that start at any time, and no rank before the first join.

| Question | Options | Choice |
|---|---|---|
| Which launch does a worker without `EXACTSTREAM_RUN_ID` belong to? | That of a coordinator that answers a probe; or that of the commit log's last record | The record. After a large loss no coordinator answers, just when replacements start. They would then form another launch than the survivors, and their common group could never start. Each `writer_id` names its launch, so this costs no field. A relaunch after a total loss keeps the ID, as with a reused run ID. |
| Where is the key? | In each address's name, as in a static run; one object per launch; one per location | One per location, from which each launch derives its own. The exchange needs a key that outlives a coordinator, and an object per launch needs a cleanup. |
| A coordinator in the worker, or in a child? | By the group's size, as in a static run | Always a child. A group can grow from 8 to 2,048 workers under one coordinator, and a worker has 1,024 descriptors. |
| How does a fallback start quickly? | A spare process per worker (45 MB each); one per machine, handed over through a socket; overlap the imports | Overlap. The worker listens, publishes and reads the launch point while the child imports, and the others' connections wait in the backlog. Neither spare was built. |
| A copied location has the original's key and addresses. | A marker for every connection; only for the addresses in a machine's first listing | The first listing. No later address can be in a copy that precedes the worker, so a fallback is found without the marker's two round trips. |
| Who deletes the address of a killed coordinator? | A searching worker, at a refused connection; the live coordinators | The coordinators, after two silent probes 30 s apart. A firewall in front of one new machine would otherwise hide the leader from all. Each restores its own address. |

A frame holds all messages that one iteration of the event loop has for a link. A message that goes to many links in a row is encoded once,
and only the checksum is per link. It covers the frame's number, so a link delivers a prefix or closes.

[Resizing measurements](resizing-measurements.md) has the times.
