# K97: four responses differed from their specifications

- **Found by** `gateway_header_mismatches.py`.
- **Cause.** `Accept` was searched for a substring, and `http.ServeContent` refuses a range unit other than lower-case `bytes`.
- **Fix.** `Accept` is parsed with its weights, and a request for only CAR gets 400, as `?format=car` does. A block is an attachment. An unknown range unit is ignored, on every route.
- **Test.** `TestAcceptAndRangeFollowTheSpecifications`.
