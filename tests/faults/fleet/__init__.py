"""The history check on separate machines."""
