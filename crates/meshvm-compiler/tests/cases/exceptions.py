from meshvm import get, hop, put

log = []


class AuditError(Exception):
    """A record is inconsistent."""


class WeightError(AuditError):
    pass


class MissingField(KeyError): ...


def mark(value):
    hop("a")
    log.append(value)
    return value


def fail(error):
    hop("b")
    raise error


def test_every_exit_through_every_finalizer_exit():
    def run(body, finalizer):
        for i in range(2):
            try:
                try:
                    if body == "break":
                        break
                    if body == "continue":
                        continue
                    if body == "return":
                        return mark("body")
                    if body == "raise":
                        raise ValueError("body")
                finally:
                    mark("inner")
                    if finalizer == "break":
                        break
                    if finalizer == "continue":
                        continue
                    if finalizer == "return":
                        return mark("finalizer")
                    if finalizer == "raise":
                        raise KeyError("finalizer")
                mark("after")
            finally:
                mark(i)
        return "end"

    exits = ["none", "break", "continue", "return", "raise"]
    for body in exits:
        for finalizer in exits:
            try:
                mark(run(body, finalizer))
            except Exception as error:
                mark(repr(error))
    return log


def test_return_value_is_evaluated_before_finally():
    def run():
        x = 1
        try:
            return x
        finally:
            x = mark(2)

    return run()


def test_else_is_outside_the_handlers():
    try:
        try:
            mark("body")
        except ValueError:
            mark("wrong handler")
        else:
            fail(ValueError("else"))
        finally:
            mark("finally")
    except ValueError as error:
        mark(str(error))
    return log


def test_first_matching_clause():
    for error in (KeyError(1), IndexError(), ZeroDivisionError("z"), TypeError, WeightError("w", 2), MissingField("f")):
        try:
            fail(error)
        except (IndexError, ArithmeticError) as caught:
            mark(("tuple", type(caught).__name__, caught.args))
        except LookupError as caught:
            mark(("lookup", str(caught), repr(caught)))
        except AuditError as caught:
            mark(("audit", str(caught), repr(caught), isinstance(caught, WeightError)))
        except:
            mark("bare")
    return log


def test_clauses_are_evaluated_lazily():
    try:
        fail(KeyError())
    except mark(ValueError):
        pass
    except mark(KeyError):
        pass
    except mark(TypeError):
        pass
    return log


def test_clause_that_is_not_a_class():
    try:
        fail(KeyError())
    except 5:
        pass


def test_name_is_unbound_after_the_clause():
    error = "before"
    try:
        fail(ValueError())
    except ValueError as error:
        pass
    return error


def test_name_is_unbound_after_break():
    while True:
        try:
            fail(ValueError())
        except ValueError as error:
            show = lambda: error
            mark(repr(show()))
            break
    return show()


def test_bare_raise_after_an_inner_handler():
    try:
        try:
            fail(ValueError("outer"))
        except ValueError as error:
            error = None
            try:
                fail(KeyError("inner"))
            except KeyError:
                pass
            raise
    except Exception as error:
        return error


def test_identity_is_kept():
    original = ValueError("x")
    try:
        fail(original)
    except ValueError as error:
        return error is original


def test_raise_from():
    for cause in (None, KeyError, KeyError("k"), 5):
        try:
            raise mark(ValueError("v")) from mark(cause)
        except Exception as error:
            mark(error)
    return log


def test_raise_non_exception():
    raise "text"


def test_uncaught_custom_exception():
    fail(WeightError("too heavy"))


def test_failed_assignment_keeps_the_old_value():
    a = b = c = d = "old"
    for attempt in range(4):
        try:
            if attempt == 0:
                a = mark(1) and fail(KeyError)
            elif attempt == 1:
                b = [1 // n for n in (1, 0)]
            elif attempt == 2:
                c, d = (n for n in (1, 2, 3))
            else:
                c, d = 5, fail(KeyError)
        except Exception as error:
            mark(type(error).__name__)
    return a, b, c, d, log


def test_handler_sees_assignments_of_the_body():
    x = 0
    try:
        x = mark(1)
        x = x + 1
        hop("a")
        fail(KeyError)
        x = 9
    except KeyError:
        return x


def test_writes_before_an_uncaught_exception_stay():
    hop("a")
    try:
        put("x", get("x") + 1)
        1 / 0
    finally:
        put("z", "finally")


def test_unbounded_recursion():
    def recurse(n):
        return recurse(n + 1) + 1

    try:
        recurse(0)
    except RecursionError:
        return "caught"


def test_method_is_looked_up_before_its_arguments():
    for receiver in (None, 5, {}):
        try:
            receiver.append(mark(1) // 0)
        except Exception as error:
            mark(type(error).__name__)
    return log


def test_exception_does_not_catch_base_exception():
    try:
        try:
            raise BaseException("base")
        except Exception:
            return "wrong"
    except BaseException as error:
        return error


def test_traceback_of_a_multiline_expression():
    return [
        mark(1),
        "text"
        .upper()
        .index("?"),
    ]


def test_traceback_through_a_sort_key_and_a_finalizer():
    def rank(item):
        try:
            return fail(KeyError(item))
        finally:
            mark("cleanup")

    return sorted([1, 2], key=lambda item: rank(item))
