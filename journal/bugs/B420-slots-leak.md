# B420: slots showed as entries and in `vars`

- **Found by:** the independent test of the language. 0.2.0 has it too.
- **Symptom:** A `defaultdict` whose `__setattr__` sets items stored `default_factory` as a field. `vars` included the slots of a base class.
- **Cause:** `defaultdict.__init__` assigned the factory through `__setattr__`. Slots and other attributes share one dict.
- **Fix:** The factory is stored directly, at no cost.
- **Test:** `defaultdict_stores_its_factory_without_the_setattr_of_a_subclass`.
- **Failed attempt:** `vars` returned a copy without the slots. That gave the right keys, but `vars(parcel).update(weight=2)` then had no
  effect, which is worse. A refusal would end the same programs.
- **Fix of the remainder:** An object that has both slots and a `__dict__` gets a second dict (`classes/slots.rs`), and no other object grows. `deque` stores
  its slots directly. Tests: `slots.py` and `vars_omits_the_slots_of_a_base_class`. Cost: one cached lookup per new object, and such slots take the slow path.
