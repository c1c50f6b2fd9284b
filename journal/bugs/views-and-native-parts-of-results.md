# Copies of results changed views and strings, and missed XML children

**Found by** the model that tested the fixes of transforms. A real loader showed the first three as regressions from 4c9f779.

| Symptom | Cause | Fix |
|---|---|---|
| With `process_count=0`, a view no longer shared its array's memory. | Every array was copied. | An array is kept if only the result refers to it and to the array that owns its memory. |
| A broadcast array was expanded, in Fortran order. | `copy.copy` | Its distinct elements are copied and broadcast again. |
| A BeautifulSoup string lost `parent`. | Its `__copy__` resets it. | A copied string gets the original's attributes. |
| A new XML element held a reused child, with another row's text. | Native containers were not filled. | An element's children and attributes are replaced. |

Views of a reused buffer are copied separately. [Iterators](lazy-results.md) have their own entry.

**Tests** in `tests/transform/test_result_copies.py`: `test_array_views_keep_their_layout`, `test_a_string_keeps_its_attributes`
and `test_a_new_xml_element_may_hold_a_reused_one`.
