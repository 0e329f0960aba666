# A blank validator begins with no debt

- **Decision.** A blank node jumps over the large blocks that were on their way when it started. A block's paths are read while its parent is executed, and only once.
- **Main figure.** Behind blocks of 32,000 at the real size, duty takes 2.0 s, where it took 4.6.
- **Status.** Current.
