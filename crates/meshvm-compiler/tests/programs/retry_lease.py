"""Acquire a lease on each account, with a retry decorator and a global attempt counter."""
# request: {"owner": "job-7", "accounts": ["ada", "bob", "ada"], "now": 100}

from collections.abc import Callable
from typing import Any

import meshvm

attempt_count = 0


def retry(times: int, *, on: type[Exception] = RuntimeError) -> Callable[[Callable[..., Any]], Callable[..., Any]]:
    def decorate(function: Callable[..., Any]) -> Callable[..., Any]:
        def wrapper(*arguments: Any, **options: Any) -> Any:
            global attempt_count
            for attempt in range(1, times + 1):
                attempt_count += 1
                try:
                    return function(*arguments, delay=2**attempt, **options)
                except on as error:
                    print(f"{function.__name__}: {attempt=}, {error!r}")
                    if attempt == times:
                        raise

        return wrapper

    return decorate


@retry(times=5)
def acquire_lease(account: str, *, owner: str, now: int, delay: int) -> int:
    meshvm.hop(f"account/{account}")
    lease = meshvm.get("lease") or {"until": 0}
    if lease["until"] > now + delay:
        raise RuntimeError("held by {owner} until {until}".format(**lease))
    meshvm.put("lease", {"owner": owner, "until": now + delay + 10})
    return now + delay


def main(request: dict[str, Any]) -> dict[str, Any]:
    accounts = request.pop("accounts")
    return {"acquired_at": [acquire_lease(account, **request) for account in accounts], "attempts": attempt_count}
