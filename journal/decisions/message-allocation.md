# Bounding the allocation of a message

## Problem

A CBOR null takes one byte and decodes to a whole member record. A header of 4,010 bytes allocated 1.5 MB, and any peer may send gossip.

## Options

| Option | Result |
| --- | --- |
| The library's `MaxArrayElements` | One limit for all lists. Version lists need tens of thousands of elements. |
| A bounded list type in each message | Every future message must remember it, and so must the nested types of other packages. |
| Scan the input before decoding | Bounds the lists but not the errors: the library goes on after an invalid element, and allocates 64 bytes for each. |
| **`Decode` reads the lists, and the library reads everything else** | A budget of 8 bytes per input byte, and a stop at the first error, for any type. A heartbeat takes 1.7 µs against 1.5. |

A message type that it cannot bound, such as a map, panics at its first use, which its first test shows.

The test puts long lists of short elements in the position of every value of a type that has every supported kind of list.
It found a hole in the first version: a `[]byte` was left to the library, which also accepts an array for it, and allocated 52 times the input in errors.
