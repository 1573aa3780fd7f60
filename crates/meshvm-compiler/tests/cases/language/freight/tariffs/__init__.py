from freight import events

events.append(__name__)
