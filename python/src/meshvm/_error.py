"""The exception of the client."""


class MeshvmError(Exception):
    """A program did not compile, the cluster refused a request or was unreachable, or a file is invalid."""
