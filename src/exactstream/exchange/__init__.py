"""Moves a step's items from the owners of their splits to the ranks that train on them."""
