package lease

import "testing"

func TestDisputeTally(t *testing.T) {
	for tally, expected := range map[DisputeTally][2]bool{
		{AgreeingCount: 3, ObjectingCount: 2}:                                        {true, false},
		{AgreeingCount: 3, ObjectingCount: 3}:                                        {false, true},
		{AgreeingCount: 2}:                                                           {false, false},
		{AgreeingCount: 1, ObjectingCount: 15}:                                       {false, true},
		{AgreeingCount: 5, ObjectingCount: 11}:                                       {false, true},
		{AgreeingCount: 5, ObjectingCount: 11, SignerCount: 16}:                      {false, true},
		{AgreeingCount: 6, ObjectingCount: 10}:                                       {false, true}, // The signers are forgotten, or forged.
		{AgreeingCount: 6, ObjectingCount: 8, SignerCount: 8}:                        {false, true},
		{AgreeingCount: 6, ObjectingCount: 8, SignerCount: 9}:                        {true, false},
		{AgreeingCount: 6, ObjectingCount: 13, SignerCount: 10}:                      {false, true},
		{AgreeingCount: 6, ObjectingCount: 13, SignerCount: 11}:                      {true, false},
		{AgreeingCount: 9, SilentCount: 7}:                                           {true, false},
		{AgreeingCount: 8, SilentCount: 8}:                                           {false, false},
		{AgreeingCount: 8, SilentCount: 8, SignerCount: 5}:                           {true, false},
		{AgreeingCount: 6, SilentCount: 10, SignerCount: 10, NonSignerCount: 9}:      {false, false},
		{AgreeingCount: 6, SilentCount: 10, SignerCount: 11, NonSignerCount: 9}:      {true, false},
		{AgreeingCount: 3, SilentCount: 4, SignerCount: 5, NonSignerCount: 3}:        {false, false},
		{AgreeingCount: 3, SilentCount: 4, SignerCount: 6, NonSignerCount: 3}:        {true, false},
		{AgreeingCount: 5, SilentCount: 11, SignerCount: 6}:                          {false, false},
		{AgreeingCount: 5, SilentCount: 11, SignerCount: 7}:                          {true, false},
		{AgreeingCount: 9, SilentCount: 7, SignerCount: 10, NonSignerCount: 6}:       {false, false},
		{AgreeingCount: 9, SilentCount: 7, SignerCount: 11, NonSignerCount: 6}:       {true, false},
		{AgreeingCount: 11, ObjectingCount: 5, SupportedCount: 2, NonSignerCount: 5}: {true, false},
		{AgreeingCount: 11, ObjectingCount: 5, SupportedCount: 3, NonSignerCount: 5}: {false, true},
		{AgreeingCount: 10, ObjectingCount: 6, SupportedCount: 3, SignerCount: 16}:   {false, true},
		{AgreeingCount: 10, ObjectingCount: 6, SupportedCount: 2, SignerCount: 16}:   {true, false},
		{ObjectingCount: 16}: {false, false},
	} {
		if actual := [2]bool{tally.IsConfirmed(), tally.IsContested()}; actual != expected {
			t.Errorf("%+v: IsConfirmed and IsContested = %v, expected %v", tally, actual, expected)
		}
	}
}
