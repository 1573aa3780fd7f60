from .log import events
from .tariffs.rates import Rate, quote

events.append(__name__)
VERSION = 3
