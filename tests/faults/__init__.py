"""The history checker: records clients under faults and checks the record against docs/guarantees.md."""
