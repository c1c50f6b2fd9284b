"""The sockets, processes and store requests behind `elastic.links`."""
