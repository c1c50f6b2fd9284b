# A stored token checksum matched a shorter row

- **Found by:** the simulation, seed 1000001707.
- **Symptom:** after an accepted change of the transform, the tail of an epoch raised `TransformError`.
- **Cause:** a checksum of format 3 also covers a row's other fields, so a stored checksum is compared in that form too. One token
  with one field had the same bytes as the two tokens that the row had before. The row counted as unchanged, and its remaining range
  lay beyond its end.
- **Fix:** a row that is shorter than its stored range says has changed, whatever its checksum.
- **Test:** `test_accepted_transform_change_in_the_tail_of_whole_documents`.
