"""Write, test and launch meshvm programs.

A program imports `hop` and the data functions from this package. `meshvm.testing` runs it in memory, and `Client`
runs it on a cluster.
"""

from meshvm._children import ChildError, map_parallel
from meshvm._client import Client, Job, Partitions, Record, Run
from meshvm._error import MeshvmError
from meshvm._feed import FeedBatch, FeedReader
from meshvm._program import (
    ConflictError,
    add,
    atomic,
    delete,
    get,
    get_many,
    get_parameters,
    hop,
    put,
    put_many,
    scan,
    update,
)
from meshvm._result import CombinedResult, Result
from meshvm._stream import Stream

__all__ = [
    "ChildError",
    "Client",
    "CombinedResult",
    "ConflictError",
    "FeedBatch",
    "FeedReader",
    "Job",
    "MeshvmError",
    "Partitions",
    "Record",
    "Result",
    "Run",
    "Stream",
    "add",
    "atomic",
    "delete",
    "get",
    "get_many",
    "get_parameters",
    "hop",
    "map_parallel",
    "put",
    "put_many",
    "scan",
    "update",
]
