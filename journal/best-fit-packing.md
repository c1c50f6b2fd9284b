# Best-fit packing

With `split_documents=False`, next fit padded 18% of the tokens. `experiments/packing_designs.py` compares the designs.
