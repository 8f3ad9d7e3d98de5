# A seed in another file repeated ids

**Found by** an independent test of the runtime.

**How it showed.** With faker 6.3.1, 40 mutations each put a field under a new random id, and one field was left.

**Cause.** A call had a seed of its own only if the file that changed the top level had been on the stack when the number was drawn. Faker's generator is in another file.

**Fix.** Once the top level has drawn a random number, any change to it gives the call its own engine. Following packages instead of files would be one more guess, as a seed can be handed to anyone.

**Test.** `a_generator_may_be_in_another_file_than_its_seed`.

**Cost.** In an app with such a package, every call that changes the top level loads the app, even if only a validator's cache was changed.
