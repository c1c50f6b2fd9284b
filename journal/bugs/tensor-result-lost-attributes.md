# A tensor result lost its attributes

**Found by** the model that tested the result copy.
With default options, 100 of 100 tensors lost an attribute that the transform had set, and a `Parameter` became a plain tensor.
With `process_count=0`, a leaf with `requires_grad` was no leaf. 4c9f779 delivered all three.

**Cause.** The result copy used `clone`, and restored attributes only if the copy already had some.

**Fix.** A leaf is detached before it is cloned, and gets its class and `requires_grad` back. Attributes are always restored.

**Cost.** One more PyTorch call per tensor.

**Test.** `tests/transform/test_result_copies.py::test_a_tensor_keeps_its_class_and_attributes`.
