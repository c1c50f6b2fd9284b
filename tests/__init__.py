"""A regular package, because the `tests` package of Megatron-LM would hide a namespace package."""
