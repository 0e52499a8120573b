! Usage: direct_access write|read FILE
! Transfers 2.5 MB in small direct-access records, in an order that defeats the runtime's buffer.
program direct_access
  implicit none
  integer, parameter :: value_count = 64, record_count = 5000, stride = 1237
  double precision :: expected(value_count), actual(value_count)
  integer :: unit, record_length, step, record, value_index
  character(len=4096) :: action, path

  call get_command_argument(1, action)
  call get_command_argument(2, path)
  inquire (iolength=record_length) expected
  ! Without action='read', as in most programs, the descriptor is writable.
  open (newunit=unit, file=path, access='direct', recl=record_length)
  do step = 0, record_count - 1
    record = 1 + merge(step, mod(step*stride, record_count), action == 'write')
    expected = [(record*100 + value_index, value_index=1, value_count)]
    if (action == 'write') then
      write (unit, rec=record) expected
    else
      read (unit, rec=record) actual
      if (any(abs(actual - expected) > 0)) error stop 'a record differs'
    end if
  end do
  close (unit)
end program
