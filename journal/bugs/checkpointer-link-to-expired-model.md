# A link to an expired model stopped `delete_expired_models`

- **Found by:** A model that followed a tester's lead.
- **Symptom:** Once the target of a user's link in `model_location` had expired, no model was deleted again.
- **Cause:** The store's listing refuses a dangling link, and the deletion only logs errors.
- **Fix:** On a file system, only the names at the top level are listed.
- **Cost:** None.
- **Test:** `test_link_to_an_expired_model_does_not_stop_the_retention`.
