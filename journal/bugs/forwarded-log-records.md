# A transform's log record stopped every run

**Found by** the model that tested transforms, with an exception in `extra` that pickles but does not unpickle.

**Cause.** The pipeline process sent the pickled record, and the trainer's receiving thread ended on it.

**Fix.** It sends the record's fields in JSON's types.

**Cost.** A handler in the trainer gets the text of any other object in `extra`.

**Test.** `test_a_log_record_can_hold_any_value` in `tests/transform/test_error_causes.py`.
