"""Resizing in place: groups of workers that come and go while the splits' owners keep reading."""
