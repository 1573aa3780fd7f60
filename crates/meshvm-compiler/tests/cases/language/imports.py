import freight.log
import freight.tariffs.rates as rates
from freight import Rate, log, quote
from freight.log import level


def test_modules_run_once_in_order():
    import freight.tariffs

    return log.events, freight.VERSION, rates.BASE, quote(2), isinstance(quote(1), rates.Rate), rates.__name__


def test_imported_name_is_a_copy():
    log.raise_level()
    before = level, freight.log.level
    log.level += 10
    rates.BASE = 100
    return before, log.read_level(), quote(0)


def test_traceback_of_a_function():
    return quote(-1)


def test_traceback_of_a_method():
    return Rate(1).split(0)


def test_exception_class_of_a_module():
    try:
        quote(-1)
    except rates.RateError as error:
        return error, type(error), Rate, quote.__module__, Rate.split.__qualname__


def test_circular_imports_in_a_namespace_package():
    from plain import even

    return even.is_even(7)


def test_failed_import_runs_again():
    try:
        import plain.broken
    except ZeroDivisionError:
        print("failed")
    from plain.broken import RATIO
