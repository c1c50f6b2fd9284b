"""The reasons for a closed connection that affect how long its other end may take to return."""

HANGUP_REASON = "it closed the connection"  # The peer's kernel did, so its machine is reachable.
RESET_REASON = (
    "the connection was reset"  # By the peer's kernel, or by a firewall on one side only.
)
UNREACHABLE_REASON = "its machine is unreachable"
# How long a peer's kernel may acknowledge nothing. That of a paused process goes on acknowledging.
UNREACHABLE_SECONDS = 100
