"""Drives local Baton clusters through the CLI, as a user would."""
