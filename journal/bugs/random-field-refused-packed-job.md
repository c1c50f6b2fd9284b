# A packed job with a random `loss_mask` could not resume

**Found by** a model that tested the core. Every resume, and any launch of two workers, raised "gives other token IDs" for equal tokens.

**Cause.** A sample row's digest covered all of its fields, although only the tokens must be deterministic.

**Fix.** A row with other fields also gets a digest of its tokens. Workers and checkpoints compare that one, and replicas the whole result.

**Limit.** A sample that an earlier release stored has only the whole digest. Such a job could not resume in that release either. It needs
a new `transform_version` once.

**Test.** `tests/order/packing/test_random_fields.py`.
