"""The coordinator's side of the protocol. Elastic coordinators reuse several of its parts."""
